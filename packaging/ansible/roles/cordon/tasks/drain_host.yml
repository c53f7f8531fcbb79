- name: Read the manager's state
  ansible.builtin.systemd: {name: cordon}
  register: cordon_unit

- name: Drain the host
  ansible.builtin.command:
    argv: "{{ arguments + groups.cordon_ignored | default([]) | map('lower') | map('regex_replace', '^', '--ignore-host=') | list }}"
    chdir: "{{ cordon_home }}/host"
  vars:
    arguments: ["{{ cordon_launcher }}", drain, --genesis=genesis.json, --key=host.key, "--host={{ inventory_hostname | lower }}",
                "--together-with={{ ansible_play_batch | join(',') | lower }}", "--timeout={{ cordon_timeout_seconds }}"]
  environment: "{{ cordon_command_environment }}"
  become_user: "{{ cordon_user }}"
  when: cordon_unit.status.ActiveState == 'active'

# interrupted_hosts are those that an earlier run may have left drained or stopped.
- name: Wait until every host is ready and every copy is complete
  ansible.builtin.command:
    argv: "{{ arguments + (groups.cordon_ignored | default([]) + interrupted_hosts) | map('lower') | map('regex_replace', '^', '--ignore-host=') | list }}"
  vars:
    arguments: ["{{ cordon_launcher }}", wait, "--genesis={{ cordon_home }}/host/genesis.json", "--timeout={{ cordon_timeout_seconds }}"]
  environment: "{{ cordon_command_environment }}"
  become_user: "{{ cordon_user }}"
  changed_when: false
  run_once: true

- name: Check that the batch is one step
  ansible.builtin.assert: {that: ansible_play_batch in cordon_steps, quiet: true}
  run_once: true

- name: Wait for a healthy cluster
  ansible.builtin.import_tasks: wait_until_healthy.yml
  vars:
    interrupted_hosts: "{{ ansible_play_batch | map('extract', hostvars, 'cordon_plan') | selectattr('started') | map(attribute='host') | list }}"

- name: Record the start
  ansible.builtin.copy: {dest: "{{ cordon_progress_file }}", content: "{{ cordon_restart_id }} started", mode: "0644"}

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

- name: Restart the managers
  ansible.builtin.import_tasks: restart_managers.yml

- name: Record the completion
  ansible.builtin.copy: {dest: "{{ cordon_progress_file }}", content: "{{ cordon_restart_id }} done", mode: "0644"}

- name: Check that the batch is one step
  ansible.builtin.assert: {that: ansible_play_batch in cordon_steps, quiet: true}
  run_once: true

- name: Wait for a healthy cluster
  ansible.builtin.import_tasks: wait_until_healthy.yml
  vars:
    interrupted_hosts: "{{ ansible_play_batch | map('extract', hostvars, 'cordon_plan') | selectattr('started') | map(attribute='host') | list }}"

- name: Record the start
  ansible.builtin.copy: {dest: "{{ cordon_progress_file }}", content: "{{ cordon_restart_id }} started", mode: "0644"}

- name: Drain the host if it runs
  ansible.builtin.import_tasks: drain_host.yml

- name: Restart the managers
  ansible.builtin.import_tasks: restart_managers.yml

- name: Record the completion
  ansible.builtin.copy: {dest: "{{ cordon_progress_file }}", content: "{{ cordon_restart_id }} done", mode: "0644"}

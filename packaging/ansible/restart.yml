# Restarts the managers one domain at a time, while the cluster serves. See docs/ansible.md.
- name: Plan the restart
  hosts: cordon:!cordon_ignored
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Find the remaining steps
      ansible.builtin.import_role: {name: cordon, tasks_from: plan_restart}

- name: Restart one step
  hosts: cordon_remaining
  gather_facts: false
  become: true
  any_errors_fatal: true
  serial: "{{ hostvars.localhost.cordon_step_sizes | default(1, true) }}"
  tasks:
    - name: Drain and restart the step's hosts
      ansible.builtin.import_role: {name: cordon, tasks_from: restart_step}

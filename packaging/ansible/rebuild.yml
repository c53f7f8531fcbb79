# Wipes and rekeys the domains whose keys are due, one at a time, while the cluster serves. See
# docs/ansible.md.
- name: Plan the rebuild
  hosts: cordon:!cordon_ignored
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Find the domains that are due
      ansible.builtin.import_role: {name: cordon, tasks_from: plan_rebuild}

- name: Rebuild one domain
  hosts: cordon_remaining
  gather_facts: false
  become: true
  any_errors_fatal: true
  serial: "{{ hostvars.localhost.cordon_step_sizes | default(1, true) }}"
  tasks:
    - name: Drain, wipe, rekey and start the domain's hosts
      ansible.builtin.import_role: {name: cordon, tasks_from: rebuild_step}

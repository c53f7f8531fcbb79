# Moves all hosts to a release with another protocol version, with an outage. See docs/ansible.md.
- name: Upgrade Cordon
  hosts: cordon:!cordon_ignored
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: Unpack the release
      ansible.builtin.import_role: {name: cordon, tasks_from: unpack_release}

    - name: Restart every manager with it
      ansible.builtin.import_role: {name: cordon, tasks_from: restart_managers}

- name: Stop the manager
  ansible.builtin.systemd: {name: cordon, state: stopped}

- name: Activate the new release
  ansible.builtin.import_tasks: activate_release.yml
  when: cordon_archive is defined

- name: Run the maintenance tasks
  ansible.builtin.include_tasks: "{{ cordon_maintenance_tasks }}"
  when: cordon_maintenance_tasks is defined

- name: Start the manager
  ansible.builtin.systemd: {name: cordon, state: started}

- name: Wait for a healthy cluster
  ansible.builtin.import_tasks: wait_until_healthy.yml
  vars:
    interrupted_hosts: []

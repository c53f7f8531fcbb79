- name: Look for the host directory
  ansible.builtin.stat: {path: "{{ cordon_home }}/host/host.key", get_checksum: false}
  register: cordon_host_key

- name: Create the key and the host directory
  ansible.builtin.import_tasks: initialize_host.yml
  become_user: "{{ cordon_user }}"
  environment: "{{ cordon_command_environment }}"
  when: not cordon_host_key.stat.exists

- name: Start the manager
  ansible.builtin.systemd: {name: cordon, enabled: true, state: started}
  when: cordon_genesis is defined

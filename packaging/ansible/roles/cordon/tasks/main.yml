- name: Install the software
  ansible.builtin.import_tasks: install_software.yml

- name: Start the host
  ansible.builtin.import_tasks: start_host.yml

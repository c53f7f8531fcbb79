# Installs and starts gateways, backups, the archive and the index. See docs/ansible.md.
- name: Install Cordon's clients
  hosts: cordon_clients
  gather_facts: false
  become: true
  roles: [cordon_client]

# Installs the archive, generates each host's key and writes hosts.csv next to the inventory. With
# cordon_genesis it also starts the managers. It never restarts one. See docs/ansible.md.
- name: Install Cordon
  hosts: cordon
  gather_facts: false
  become: true
  roles: [cordon]

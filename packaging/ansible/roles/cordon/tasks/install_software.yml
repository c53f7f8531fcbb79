- name: Create the account
  ansible.builtin.user:
    name: "{{ cordon_user }}"
    system: true
    home: "{{ cordon_home }}"
    create_home: false
    shell: /usr/sbin/nologin
  tags: [account]

- name: Create its directory
  ansible.builtin.file: {path: "{{ cordon_home }}", state: directory, owner: "{{ cordon_user }}", mode: "0700"}

- name: Unpack the release
  ansible.builtin.import_tasks: unpack_release.yml

- name: Look for the host directory
  ansible.builtin.stat: {path: "{{ cordon_home }}/host/host.key", get_checksum: false}
  register: cordon_host_key

# Otherwise a crash would restart one manager of a running cluster with another release.
- name: Activate the release on a new host
  ansible.builtin.import_tasks: activate_release.yml
  when: not cordon_host_key.stat.exists

- name: Write the manager's environment
  ansible.builtin.copy:
    dest: "{{ cordon_root }}/etc/default/cordon"
    content: |
      {% for name, value in cordon_environment.items() %}
      {{ name }}={{ value | quote }}
      {% endfor %}
    mode: "0644"
  when: cordon_environment is defined

- name: Unpack the release
  ansible.builtin.import_role: {name: cordon, tasks_from: unpack_release.yml}

# Only the managers' playbooks may change the release of a machine that has one.
- name: Link the release
  ansible.builtin.file: {path: "{{ cordon_installation }}", src: "{{ cordon_release }}", state: link}
  when: inventory_hostname not in groups.cordon | default([])
  register: cordon_link

- name: Create the account
  ansible.builtin.user:
    name: "{{ cordon_client_user }}"
    system: true
    home: "{{ cordon_client_home }}"
    create_home: false
    shell: /usr/sbin/nologin
  tags: [account]

- name: Create its directories
  ansible.builtin.file: {path: "{{ item.path }}", state: directory, owner: "{{ cordon_client_user }}", mode: "{{ item.mode }}"}
  loop:
    - {path: "{{ cordon_client_home }}", mode: "0700"}
    - {path: "{{ cordon_root }}/var/lib/cordon-metrics", mode: "0755"}

- name: Copy the genesis file, the keys and the jars
  ansible.builtin.copy:
    src: "{{ cordon_client_directory }}/"
    dest: "{{ cordon_client_home }}"
    owner: "{{ cordon_client_user }}"
    mode: "0600"
    directory_mode: "0700"
  diff: false

- name: Write the commands' environments
  ansible.builtin.copy:
    dest: "{{ cordon_root }}/etc/default/cordon-{{ item.key }}"
    content: |
      {% for name, value in (cordon_environment | default({}) | combine({'CORDON_OPTIONS': item.value or ''})).items() %}
      {{ name }}={{ value | quote }}
      {% endfor %}
    mode: "0600"
  loop: "{{ cordon_commands | dict2items }}"
  register: cordon_environment_files

- name: Install the units
  ansible.builtin.copy:
    src: "{{ cordon_installation }}/systemd/{{ item }}"
    dest: "{{ cordon_root }}/etc/systemd/system/{{ item }}"
    remote_src: true
    mode: "0644"
  loop: [cordon-client@.service, cordon-backup.timer]

- name: Start the commands
  ansible.builtin.systemd:
    name: "{{ 'cordon-backup.timer' if item.item.key == 'backup' else 'cordon-client@' + item.item.key }}"
    daemon_reload: true
    enabled: true
    state: "{{ 'restarted' if item.changed or cordon_link.changed else 'started' }}"
  loop: "{{ cordon_environment_files.results }}"
  loop_control: {label: "{{ item.item.key }}"}
  throttle: 1

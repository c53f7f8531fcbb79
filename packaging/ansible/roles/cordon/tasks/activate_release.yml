- name: Look for a manual installation
  ansible.builtin.stat: {path: "{{ cordon_installation }}"}
  register: cordon_installation_file

- name: Move the manual installation aside
  ansible.builtin.command: {argv: [mv, -T, "{{ cordon_installation }}", "{{ cordon_installation }}-manual"]}
  when: cordon_installation_file.stat.isdir | default(false)

- name: Link the release
  ansible.builtin.file: {path: "{{ cordon_installation }}", src: "{{ cordon_release }}", state: link}

- name: Link the command
  ansible.builtin.file: {path: "{{ cordon_root }}/usr/local/bin/cordon", src: "{{ cordon_launcher }}", state: link}

- name: Install the units
  ansible.builtin.copy:
    src: "{{ cordon_release }}/systemd/{{ item }}"
    dest: "{{ cordon_root }}/etc/systemd/system/{{ item }}"
    remote_src: true
    mode: "0644"
  loop: [cordon.service, cordon-time-sync.service]

- name: Reload the units
  ansible.builtin.systemd: {daemon_reload: true}

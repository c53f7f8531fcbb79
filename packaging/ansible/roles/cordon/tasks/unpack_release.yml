# Each release has its own directory, so that no running manager's jars change.
- name: Verify the archive's checksum
  ansible.builtin.stat: {path: "{{ cordon_archive }}", checksum_algorithm: sha256, follow: true}
  register: cordon_archive_file
  failed_when: cordon_archive_file.stat.checksum | default('') != cordon_archive_checksum
  delegate_to: localhost
  become: false
  run_once: true

- name: Look for the release
  ansible.builtin.stat: {path: "{{ cordon_release }}"}
  register: cordon_release_directory

- name: Add the release
  when: not cordon_release_directory.stat.exists
  block:
    - name: Create a staging directory
      ansible.builtin.file: {path: "{{ cordon_release }}.partial", state: directory, mode: "0755"}

    - name: Unpack the archive
      ansible.builtin.unarchive:
        src: "{{ cordon_archive }}"
        dest: "{{ cordon_release }}.partial"
        extra_opts: [--strip-components=1]

    - name: Rename the complete directory
      ansible.builtin.command:
        argv: [mv, "{{ cordon_release }}.partial", "{{ cordon_release }}"]
        creates: "{{ cordon_release }}"

- name: Check that the release finds a Java runtime
  ansible.builtin.command: {argv: ["{{ cordon_release }}/bin/cordon", --version]}
  environment: "{{ cordon_command_environment }}"
  register: cordon_release_version
  changed_when: false

- name: Archive the manager's classes
  ansible.builtin.command: {argv: [nice, "{{ cordon_release }}/bin/create-manager-cache"]}
  environment: "{{ cordon_command_environment | combine({'HOME': cordon_home, 'XDG_CACHE_HOME': '', 'CORDON_NO_CLASS_CACHE': ''}) }}"
  become_user: "{{ cordon_user }}"
  when: inventory_hostname in groups.cordon | default([])
  register: cordon_cache_result
  changed_when: cordon_cache_result.stdout is match('Wrote')

cordon_installation: "{{ cordon_root }}/opt/cordon"
cordon_launcher: "{{ cordon_installation }}/bin/cordon"
cordon_home: "{{ cordon_root }}/var/lib/cordon"
cordon_local_launcher: "{{ playbook_dir }}/../bin/cordon"
cordon_batch_plans: "{{ ansible_play_batch | map('extract', hostvars, 'cordon_plan') | list }}"
cordon_progress_file: "{{ cordon_root }}/var/lib/cordon-restart"
cordon_archive_checksum: "{{ lookup('file', cordon_archive + '.sha256').split() | first }}"
cordon_release: "{{ cordon_installation }}-{{ cordon_archive_checksum[:12] }}"
# Of the manager's JVM options, only the temporary directory suits other commands.
cordon_command_environment:
  JAVA_HOME: "{{ cordon_environment.JAVA_HOME | default('') }}"
  CORDON_JAVA_OPTIONS: "{{ (cordon_environment.CORDON_JAVA_OPTIONS | default('')).split() | select('match', '-Djava[.]io[.]tmpdir=') | join(' ') }}"
  CORDON_NO_CLASS_CACHE: "1"

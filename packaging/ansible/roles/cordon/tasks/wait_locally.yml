# As wait_until_healthy.yml, but on the control machine, because the hosts may be wiped or hostile.
- name: Wait until every host is ready and every copy is complete
  ansible.builtin.command:
    argv: "{{ arguments + (groups.cordon_ignored | default([]) + interrupted_hosts) | map('lower') | map('regex_replace', '^', '--ignore-host=') | list }}"
  vars:
    arguments: ["{{ cordon_local_launcher }}", wait, "--genesis={{ cordon_genesis }}", "--timeout={{ cordon_timeout_seconds }}"]
  changed_when: false
  run_once: true
  delegate_to: localhost
  become: false

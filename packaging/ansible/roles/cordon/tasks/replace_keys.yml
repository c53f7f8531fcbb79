# A quarantined host has no replica, and may refuse a drain.
- name: Drain the host if it runs
  ansible.builtin.import_tasks: drain_host.yml
  when: cordon_batch_plans | rejectattr('quarantined') | list | length > 0

- name: Look for the unit
  ansible.builtin.stat: {path: "{{ cordon_root }}/etc/systemd/system/cordon.service"}
  register: cordon_unit_file

- name: Stop the manager
  ansible.builtin.systemd: {name: cordon, state: stopped}
  when: cordon_unit_file.stat.exists

- name: Delete the key, the data and the software
  ansible.builtin.file: {path: "{{ item }}", state: absent}
  loop: ["{{ cordon_home }}", "{{ cordon_installation }}", "{{ cordon_release }}"]

- name: Run the maintenance tasks
  ansible.builtin.include_tasks: "{{ cordon_maintenance_tasks }}"
  when: cordon_maintenance_tasks is defined

- name: Install the software
  ansible.builtin.import_tasks: install_software.yml

- name: Generate the new key
  ansible.builtin.import_tasks: generate_key.yml
  become_user: "{{ cordon_user }}"
  environment: "{{ cordon_command_environment }}"

- name: Read the public key
  ansible.builtin.slurp: {src: "{{ cordon_home }}/host.public"}
  register: cordon_public_key
  failed_when: cordon_public_key.content | default('') | b64decode is not match('[A-Za-z0-9+/]{43}=$')

- name: Apply one operator change
  run_once: true
  delegate_to: localhost
  become: false
  vars:
    change: "{{ inventory_dir }}/rebuild-{{ cordon_plan.domain }}"
    command: ["{{ cordon_local_launcher }}", change]
    genesis: "--genesis={{ cordon_genesis }}"
  block:
    - name: Write the actions
      ansible.builtin.copy:
        dest: "{{ change }}.yaml"
        content: |
          {% for host in ansible_play_batch %}
          - rotate_host_key: {{ {'host': host, 'public_key': hostvars[host].cordon_public_key.content | b64decode | trim} | to_json }}
          {% endfor %}
          {% if cordon_batch_plans | selectattr('quarantined') | list %}
          - lift_quarantine: {{ cordon_plan.domain | to_json }}
          {% endif %}
        mode: "0644"

    - name: Delete an earlier run's change
      ansible.builtin.file: {path: "{{ change }}.json", state: absent}

    - name: Prepare the change
      ansible.builtin.command: {argv: "{{ command + ['prepare', genesis, '--output=' ~ change ~ '.json', change ~ '.yaml'] }}"}

    - name: Sign the change with the given keys
      ansible.builtin.command: {argv: "{{ command + ['sign', genesis, '--key=' ~ item, change ~ '.json'] }}"}
      loop: "{{ cordon_operator_keys }}"
      loop_control: {index_var: key_index, label: "key {{ key_index }}"}

    - name: Submit rebuild-DOMAIN.json, next to the inventory, once enough operators have signed it
      ansible.builtin.command: {argv: "{{ command + ['submit', genesis, change ~ '.json'] }}"}
      register: cordon_submission
      until: "'valid signatures of' not in cordon_submission.stderr"
      retries: "{{ cordon_timeout_seconds | int // 10 }}"
      delay: 10

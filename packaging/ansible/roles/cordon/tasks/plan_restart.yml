- name: Check the variables
  ansible.builtin.assert:
    that:
      - cordon_restart_id | default('') | string is match('[A-Za-z0-9_.-]+$')
      - cordon_restart_unit in ['domain', 'host']
    fail_msg: Expected a cordon_restart_id such as kernel-2027-03, and a cordon_restart_unit of domain or host.
    quiet: true

- name: Prepare the new release
  when: cordon_archive is defined
  block:
    - name: Unpack the release
      ansible.builtin.import_tasks: unpack_release.yml

    - name: Read the installed version
      ansible.builtin.command: {argv: ["{{ cordon_launcher }}", --version]}
      environment: "{{ cordon_command_environment }}"
      register: cordon_installed_version
      changed_when: false

    - name: Check that the releases differ only in their patch number
      ansible.builtin.assert:
        that: cordon_installed_version.stdout.split('.')[:2] == cordon_release_version.stdout.split('.')[:2]
        fail_msg: "{{ cordon_release_version.stdout }} cannot run beside {{ cordon_installed_version.stdout }}; use upgrade.yml."
        quiet: true

# The certified state names each host's domain, so a mistake in the inventory cannot stop two.
- name: Fetch the certified state
  ansible.builtin.command:
    argv: ["{{ cordon_launcher }}", status, --json, "--genesis={{ cordon_home }}/host/genesis.json"]
  environment: "{{ cordon_command_environment }}"
  become_user: "{{ cordon_user }}"
  register: cordon_initial_status
  changed_when: false
  run_once: true

- name: Read the progress of an earlier run
  ansible.builtin.slurp: {src: "{{ cordon_progress_file }}"}
  register: cordon_progress_content
  failed_when: false

- name: Assign the host to a step
  ansible.builtin.set_fact:
    cordon_plan:
      host: "{{ inventory_hostname }}"
      step: "{{ domain if cordon_restart_unit == 'domain' else inventory_hostname }}"
      started: "{{ progress == cordon_restart_id ~ ' started' }}"
      done: "{{ progress == cordon_restart_id ~ ' done' }}"
  vars:
    domains_by_host: "{{ (cordon_initial_status.stdout | from_json).hosts | items2dict(key_name='name', value_name='domain') }}"
    domain: "{{ domains_by_host[inventory_hostname | lower] | mandatory('the cluster has no host ' + inventory_hostname) }}"
    progress: "{{ cordon_progress_content.content | default('') | b64decode }}"

- name: Order the steps, beginning with an interrupted one
  run_once: true
  vars:
    remaining: "{{ ansible_play_hosts | map('extract', hostvars, 'cordon_plan') | rejectattr('done') | list }}"
  block:
    - name: List each step's hosts
      ansible.builtin.set_fact:
        cordon_steps: "{{ cordon_steps | default([]) + [remaining | selectattr('step', 'eq', item) | map(attribute='host') | list] }}"
      loop: "{{ remaining | sort(attribute='started', reverse=true) | map(attribute='step') | unique | list }}"

    - name: Queue the steps
      ansible.builtin.import_tasks: queue_steps.yml

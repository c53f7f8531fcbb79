# The certified ages of the keys are the progress, because a wiped host can record none.
- name: Check the variables
  ansible.builtin.assert:
    that: [cordon_archive is defined, cordon_genesis is defined, cordon_operator_keys is not string]
    fail_msg: Expected cordon_archive, cordon_genesis, and a list as cordon_operator_keys.
    quiet: true

# No host of the cluster runs this, because a compromised one could hide itself.
- name: Fetch the certified state
  ansible.builtin.command: {argv: ["{{ cordon_local_launcher }}", status, --json, "--genesis={{ cordon_genesis }}"]}
  register: cordon_initial_status
  changed_when: false
  run_once: true
  delegate_to: localhost
  become: false

- name: Read the host's state
  ansible.builtin.set_fact:
    cordon_plan:
      host: "{{ inventory_hostname }}"
      domain: "{{ entry.domain }}"
      due: "{{ named if cordon_rebuild_domain is defined else entry.key_age_ms >= cordon_max_key_age_hours | float * 3600000 }}"
      started: "{{ named if cordon_rebuild_domain is defined else not entry.reachable or entry.state == 'draining' }}"
      quarantined: "{{ entry.state == 'quarantined' }}"
      excluded: "{{ entry.state == 'excluded' }}"
  vars:
    entries: "{{ (cordon_initial_status.stdout | from_json).hosts | selectattr('name', 'eq', inventory_hostname | lower) | list }}"
    entry: "{{ entries | first | mandatory('the cluster has no host ' + inventory_hostname) }}"
    named: "{{ entry.domain == cordon_rebuild_domain | default('') | lower }}"

- name: Check that the inventory has every host of the domain
  ansible.builtin.assert:
    that: domain_hosts | difference(ansible_play_hosts | map('lower') | list) == []
    fail_msg: "A rebuild replaces all keys of {{ cordon_plan.domain }}, so it needs the hosts {{ domain_hosts }}."
    quiet: true
  vars:
    domain_hosts: "{{ (cordon_initial_status.stdout | from_json).hosts | selectattr('domain', 'eq', cordon_plan.domain) | map(attribute='name') | list }}"
  when: cordon_plan.due

- name: Check the named domain
  ansible.builtin.assert:
    that: ansible_play_hosts | map('extract', hostvars, 'cordon_plan') | selectattr('due') | rejectattr('excluded') | list | length > 0
    fail_msg: "No active domain of the inventory is named {{ cordon_rebuild_domain }}; an excluded one needs readmit_domain."
    quiet: true
  run_once: true
  when: cordon_rebuild_domain is defined

- name: Order the domains, beginning with an interrupted one, and then by age
  run_once: true
  vars:
    plans: "{{ ansible_play_hosts | map('extract', hostvars, 'cordon_plan') | rejectattr('excluded') | list }}"
    due: "{{ plans | selectattr('due') | list }}"
    oldest: "{{ (cordon_initial_status.stdout | from_json).domains | sort(attribute='key_age_ms', reverse=true) | map(attribute='name') }}"
    interrupted: "{{ plans | selectattr('started') | map(attribute='domain') | list }}"
  block:
    - name: List each domain's hosts
      ansible.builtin.set_fact:
        cordon_steps: "{{ cordon_steps | default([]) + [plans | selectattr('domain', 'eq', item) | map(attribute='host') | list] }}"
      loop: "{{ (interrupted + oldest | select('in', due | map(attribute='domain') | list) | list) | unique | list }}"

    - name: Queue the steps
      ansible.builtin.import_tasks: queue_steps.yml

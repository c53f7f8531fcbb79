- name: Check that the batch is one domain
  ansible.builtin.assert: {that: ansible_play_batch in cordon_steps, quiet: true}
  run_once: true

- name: Wait for the other domains
  ansible.builtin.import_tasks: wait_locally.yml
  vars:
    interrupted_hosts: "{{ ansible_play_batch if cordon_batch_plans | selectattr('started') | list else [] }}"

# A domain with new keys was interrupted after its change, and only needs its start.
- name: Replace the keys
  ansible.builtin.include_tasks: replace_keys.yml
  when: cordon_batch_plans | selectattr('due') | list | length > 0

# Nothing else may precede this, because a host that misses its grace period enters purgatory.
- name: Write the host directory, and start the manager
  ansible.builtin.import_tasks: start_host.yml

- name: Wait for the domain's copies
  ansible.builtin.import_tasks: wait_locally.yml
  vars:
    interrupted_hosts: []

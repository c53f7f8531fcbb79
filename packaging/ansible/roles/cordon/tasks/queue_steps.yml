# cordon_steps lists the hosts of each step.
- name: Queue the hosts
  ansible.builtin.add_host: {name: "{{ item }}", groups: cordon_remaining}
  loop: "{{ cordon_steps | default([]) | flatten }}"
  changed_when: false

- name: Publish the sizes of the steps
  ansible.builtin.set_fact:
    cordon_step_sizes: "{{ cordon_steps | default([]) | map('length') | list }}"
  delegate_to: localhost
  delegate_facts: true

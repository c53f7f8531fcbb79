# docs/ansible.md describes these, and the variables without a default.
cordon_address: "{{ ansible_host | default(inventory_hostname) }}"
cordon_first_start: false
cordon_max_key_age_hours: 168
cordon_operator_keys: []
cordon_restart_unit: domain
cordon_timeout_seconds: 600
cordon_root: ""
cordon_user: cordon

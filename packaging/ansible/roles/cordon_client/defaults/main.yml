# docs/ansible.md describes these, and the variables without a default.
cordon_client_user: cordon-client
cordon_client_home: "{{ cordon_root }}/var/lib/cordon-client"

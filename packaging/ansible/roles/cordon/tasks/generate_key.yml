- name: Generate the host's key
  ansible.builtin.shell:
    cmd: "{{ cordon_launcher | quote }} keygen --output host.key >host.public"
    chdir: "{{ cordon_home }}"
    creates: host.key

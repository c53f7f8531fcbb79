- name: Generate the host's key
  ansible.builtin.import_tasks: generate_key.yml

- name: Collect the public keys
  when: cordon_genesis is not defined
  block:
    - name: Read the public key
      ansible.builtin.slurp: {src: "{{ cordon_home }}/host.public"}
      register: cordon_public_key
      failed_when: cordon_public_key.content | default('') | b64decode is not match('[A-Za-z0-9+/]{43}=$')

    - name: Group the new hosts
      ansible.builtin.group_by: {key: cordon_new}
      changed_when: false

    - name: Format the host's row
      ansible.builtin.set_fact:
        cordon_row: "{{ cordon_domain }},{{ inventory_hostname }},{{ cordon_address }},{{ cordon_public_key.content | b64decode | trim }}"

    - name: Write the new hosts to hosts.csv
      ansible.builtin.copy:
        dest: "{{ inventory_dir }}/hosts.csv"
        content: |
          domain,host,address,public_key
          {% for host in ansible_play_hosts if hostvars[host].cordon_row is defined %}
          {{ hostvars[host].cordon_row }}
          {% endfor %}
        mode: "0644"
      delegate_to: localhost
      become: false
      when: inventory_hostname == groups.cordon_new | select('in', ansible_play_hosts) | first

- name: Write the host directory
  when: cordon_genesis is defined
  block:
    - name: Copy the genesis file
      ansible.builtin.copy: {src: "{{ cordon_genesis }}", dest: "{{ cordon_home }}/genesis.json", mode: "0644"}

    - name: Copy the epochs and service jars next to it
      ansible.builtin.copy: {src: "{{ item }}", dest: "{{ cordon_home }}/", mode: "0644"}
      loop: ["{{ cordon_genesis | dirname }}/epochs.json", "{{ cordon_genesis | dirname }}/services"]
      when: item is exists

    - name: Run init-host
      ansible.builtin.shell:
        cmd: >-
          {{ cordon_launcher | quote }} init-host --genesis genesis.json --key host.key --output host
          {{ '--first-start' if cordon_first_start | bool else '' }} && rm host.key
        chdir: "{{ cordon_home }}"
        creates: host/host.key

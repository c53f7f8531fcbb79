# Sends each alert that has the label "quarantine" to 'cordon responder' on this machine.
# See docs/incidents.md.
route:
  receiver: security-team
  routes:
    - matchers: ['quarantine=~".+"']
      receiver: cordon-responder
      group_by: [quarantine]
      group_wait: 0s
      group_interval: 1m
      # Shorter than the responder's --duration, so that a quarantine lasts while its alert fires.
      repeat_interval: 1h
      continue: true
    - receiver: security-team
receivers:
  - name: security-team
  - name: cordon-responder
    webhook_configs:
      - url: http://127.0.0.1:7390/
        send_resolved: false
        http_config:
          authorization: {credentials_file: responder.token}

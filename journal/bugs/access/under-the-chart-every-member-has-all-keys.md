# Under the chart every member has all keys

- **Found by:** a review of the manual, by a model.
- **How it showed:** By reading. A removed member could have come back with another's key.
- **Cause:** Each pod mounted the whole Secret.
- **Fix:** Each mounts only its own file.
- **Test:** `TestTheChart`, on the rendered manifest. No real kubelet has run it.
- **Cost:** A rotation of the secret takes a restart of the pods.

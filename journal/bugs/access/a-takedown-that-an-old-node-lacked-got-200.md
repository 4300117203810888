# A takedown that an old node lacked got 200

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** During an upgrade, the API answered 200 to a withdrawal while a node of 0.4 was cut off, and still served the title. Only the field `unconfirmed` said so.
- **Cause:** The command turned that field into a failure, and the API did not.
- **Fix:** The answer is 503, and names the node. A rotation of the admin token still gives the new token, with the field. The old node itself [can't be stopped](an-old-node-serves-takedowns-during-an-upgrade.md).
- **Test:** `TestATakedownNamesTheMembersOfTheLastReleaseThatLackIt`.
- **Cost:** The command tries for 20 s before it fails.

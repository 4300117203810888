# A restore revived removed webhooks and profiles

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A removed webhook got events again after about every other restore. An old backup brought a deleted profile back, and a newer one did not change a profile.
- **Cause:** Only tokens had a rule for disputes, so the terms' random names chose. Profiles were added if missing, with no look at their stamps.
- **Fix:** One table, `ledger.SettingKinds`, says how each kind that an operator decides is guarded, sealed and merged. In a dispute a removal wins, and the restore names the setting.
- **Test:** `TestEveryKindOfSettingIsRestoredByItsRule`.
- **Cost:** The disks' file has the profiles too.

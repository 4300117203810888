# A restarted node had no spare encoders

- **Found by:** a trace of the pool in `TestBrokenEncoderTakesOnlyItsNodeOutOfService`, which kept failing on a busy host.
- **How it showed:** Six seconds after a restart, none of three nodes had an idle encoder. The first viewers each waited for a process to start, and then competed with the spares.
- **Cause:** A node warms its pool once its ledger shows real titles, and that can come before the encoder has tested itself. The pool starts no spare of an unknown build, and nothing told it when the build became known. It noticed at its first job, or after a minute.
- **Fix:** The end of a test has the pool look again.
- **Test:** `TestAPoolThatIsWarmedBeforeItsTestGetsSpares`.

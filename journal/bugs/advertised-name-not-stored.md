# A later start forgot the advertised host name

**Found by** an independent tester, on real processes.

**Symptom.** After a dynamic address had changed, a plain `loom node` advertised the old one and became outbound-only.

**Cause.** `member.json` holds only an IP address.

**Fix.** `loom node` and `loom keygen` store the name in `advertised-name.json`, which the documented backup includes. A literal address deletes that file.

**Test.** `test_later_start_resolves_the_advertised_name_again` in `tests/cli/test_repeated_options.py`.

# A deeply nested invitation line raised RecursionError

`InvitationLine.genesis` has no type, since it can be of any version, so msgspec recurses in it without a bound. A line with 100,000 nested
arrays there raised `RecursionError` instead of the error for a damaged invitation. The test that every `Record` has a bounded depth
found the field, but only when the CLI had been imported first.

`decode_line` now catches the error. The class is no longer a `Record`, because no peer sends it; its encoding is unchanged.

Status: fixed
Test: go test ./transfer ./internal/engine/sending -run 'TestReferencesFollowTheSharedVectors|TestAnEmojiPaysOnce'

# An emoji with and without its selector paid twice

**Found by** the review of 0.4.0, in what [pay-12](pay-12.md) left. The test reproduced it: `rent ❤` and the same with U+FE0F both paid.

**Cause.** Both spellings are clean, since keyboards write both, and nothing compared them.

**Fix.** A look-up also asks about the other spellings, in Go and in the SDK, as it does about unclean ones. That is every mix for up to four emoji, and otherwise none and all. Refusing selectors would have refused what a phone types.

**Cost.** Up to 15 more references are read for a text with emoji.

**Not covered.** Two spellings that are sent before either is in a block are two references, as any two texts are. So is an unclean spelling that another program paid, beyond the likely ones ([open-8b](open-8b.md)).

# Errors printed passwords and terminal escapes

**Found by** an independent tester of the clients and connectors.

**Symptom.** A mistyped option, or a URL taken for a path, printed the mirror's password. File names reached the terminal unescaped.

**Cause.** The pattern needed `://`, which a path collapses, and the argument parser bypassed it.

**Fix.** Both kinds of error pass through `sanitize_message`.

**Tests.** `test_typing_error_prints_neither_a_password_nor_a_control_character` in `tests/cli/test_training_data.py`.

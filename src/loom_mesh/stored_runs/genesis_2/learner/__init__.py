"""The learner of genesis version 2. Stored runs must keep replaying bit-exactly, so no arithmetic may change."""

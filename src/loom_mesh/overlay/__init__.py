"""What the state machines build on: effects, timing, signature aggregation, broadcast and bulk transfer."""

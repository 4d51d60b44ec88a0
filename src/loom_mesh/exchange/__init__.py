"""Turns the updates of the groups into the delta of each epoch, and delivers it to every node."""

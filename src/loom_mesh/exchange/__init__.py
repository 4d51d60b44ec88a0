"""Turns the updates of the groups into the delta of each epoch, and delivers it and the body to every node."""

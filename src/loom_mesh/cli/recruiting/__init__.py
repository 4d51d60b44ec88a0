"""Labels of invitations, and the sign-up page. None of this is on the chain."""

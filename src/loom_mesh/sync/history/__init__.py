"""Keeps old epochs fetchable: replica assignment, repair, custody and handover."""

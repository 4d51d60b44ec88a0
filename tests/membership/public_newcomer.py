"""Replaces the only public node of a simulated mesh."""

import dataclasses

from loom_mesh.network.interface import Contact


def list_public_hosts(simulation):
    return [host for host in simulation.hosts if not host.link.is_outbound_only]


def add_public_host(simulation):
    host = simulation.add_host(simulation._draw_profile(len(simulation.hosts), False, False, False))
    simulation.issue_ticket(host)
    return host


def replace_public_host(simulation):
    """Crash the only public node, and restart the members with a public newcomer as `--peer`. Return the newcomer."""
    (lost,) = list_public_hosts(simulation)
    members = [host for host in simulation.hosts if host is not lost]
    newcomer = add_public_host(simulation)
    simulation.stop_process(lost)
    simulation.start_process(newcomer)
    contacts = (Contact(newcomer.settings.key.transport_key, newcomer.link.address),)
    for host in members:
        host.settings = dataclasses.replace(host.settings, bootstrap_peers=contacts)
        simulation.restart_process(host, "intact")
    return newcomer

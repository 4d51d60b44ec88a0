"""What the machines do once the mesh has finished, when it takes no CPU from the nodes."""

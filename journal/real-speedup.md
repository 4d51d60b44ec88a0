# The speed-up of real meshes

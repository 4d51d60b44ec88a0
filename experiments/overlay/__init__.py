"""The lean overlay: interfaces for the product, and a model that runs on them. See README.md."""

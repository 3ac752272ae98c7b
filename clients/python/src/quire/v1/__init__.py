"""Messages generated from proto/quire/v1."""

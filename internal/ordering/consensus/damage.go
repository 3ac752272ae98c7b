package consensus

// GetRetainedDamage returns the damage that Open found in the log, until the node first writes to that
// log. Until then, another Open finds every entry if the damage was transient.
func (n *Node) GetRetainedDamage() error { return n.files.GetRetainedDamage() }

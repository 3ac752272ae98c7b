# The client bypassed a connection wrapper of Config.Dial

A model-made test of the transfer fixes returned a struct that embeds `*net.TCPConn` from `Dial`. Of 1 MB, its `Read` saw no byte and its `Write` 3,784.
Direct I/O had begun to accept any `syscall.Conn`, for the sake of the node's connection limit, and embedding promotes that method.

It now requires a `*net.TCPConn`, or a wrapper that implements `DirectSocketProvider`. That alone left the reproduction script
`transfers-3-dial-wrapper-is-bypassed` failing, because `net.Buffers` calls the promoted `writev` method too. The transport now hides it, and the script passes.

`TestDirectIOBypassesOnlyWrappersThatOptIn` shows both paths. A wrapper gets one `Write` for each buffer.

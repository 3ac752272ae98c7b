version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/palisade-docs/quire
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - module=github.com/palisade-docs/quire
      - features=marshal+unmarshal+unmarshal_unsafe+size+clone
  - local: protoc-gen-connect-go
    out: .
    opt:
      - module=github.com/palisade-docs/quire
      - simple

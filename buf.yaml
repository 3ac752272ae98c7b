version: v2
modules:
  - path: .
    excludes: [bench, .tools]

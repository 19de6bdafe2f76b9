apiVersion: v2
name: backtrail
description: Records every request on its host, and stores the whole trace of each one that fails or is slow.
version: 0.9.0
appVersion: 0.9.0
kubeVersion: ">=1.30.0-0"

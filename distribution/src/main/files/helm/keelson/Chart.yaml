apiVersion: v2
name: keelson
description: A Keelson cluster for batch and stream SQL jobs
version: 0.6.0
kubeVersion: ">=1.29.0-0"

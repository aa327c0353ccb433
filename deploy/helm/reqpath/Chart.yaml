apiVersion: v2
name: reqpath
description: Call trees and first failures for unchanged services
version: 0.3.1
appVersion: 0.3.1
kubeVersion: ">=1.30.0-0"

apiVersion: v2
name: reqpath
description: Call trees and first failures for unchanged services
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.30.0-0"

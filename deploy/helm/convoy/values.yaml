# See docs/kubernetes.md.

# Built from deploy/Dockerfile, and pushed to your registry.
image: ""

# At least 3, and best a multiple of the zones. The certificate must name every pod.
nodes: 3

# Whether `helm install` founds a new cluster. Leave it off wherever the chart is applied again and
# again from `helm template`: pods that had all lost their volumes would found a second cluster.
init: false
# The copies of every log that a new cluster gets: 3 or 5.
copies: 3

# A Secret with the files of one folder under keys/hosts.
keysSecret: convoy-keys
# A Secret with the admin token under the key `admin`. Only `init` needs it.
tokenSecret: convoy-admin

# For each node. It uses 80% of the memory.
cores: 2
memory: 8Gi
disk: 500Gi
storageClass: ""

# More flags of `convoy node`, and Secrets with variables, such as an object store's keys.
extraArgs: []
envSecrets: []

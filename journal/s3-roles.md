# Keys for S3 from a role

## The problem
wick took only static keys. On EKS, ECS and EC2, operators give a workload a role, and many forbid static keys.

## The options
| option | for | against |
|---|---|---|
| Try every source in turn, as Amazon's tools do. | Nothing to set. | A node without keys asks a link-local address unbidden. Off EC2 that hangs, and on it the machine's role silently replaces the one that was meant. |
| One switch that turns the client library's provider on. | One call. | The provider picks by the environment, and falls to the instance's service if a variable is missing. |
| The operator names the source, in `WICK_S3_ROLE`. | A missing variable is an error that says so. | One more value to know. |

We built the last. It is a variable and no flag, because nodes, workers and commands all read their other settings for S3 from the environment.

The library does the requests and the renewal. We give it a client with a timeout of 5 s, since every read waits while it asks.
The tests replace that client's dialler with one that reaches only their mock, so not even a bug could send them to a metadata address.
Nothing was tried at Amazon. Nor was `AWS_CONTAINER_CREDENTIALS_RELATIVE_URI`, whose address is fixed.

# A presigned URL from the future worked at once

Found by a model-made test of the connectors. The signature library checks only that a URL has not expired, so one that was dated a year ahead worked for
a year. The gateway now refuses a date over 15 minutes ahead. `TestPresignedURLFromTheFutureIsRefused` shows it, and the reproduction script
`s3-presigned-url-accepts-future-date` passes. It costs nothing.

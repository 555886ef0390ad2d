# An answer of some megabytes counted as 80 GB of unread rows

Three clients asked random queries with text keys, and some were refused as `overloaded`: their user was said to have 48 GB of
answers unread. One query was enough. It grouped 1.2 million rows by two texts, of 5 and 40,000 values.

A column of texts points into buffers, and those of an answer are slices of the workers' replies. Arrow's
`get_buffer_memory_size` gives each slice the size of its whole allocation. The released build counted 24 GB for that query, and
the one with shared dictionaries 87 GB. The coordinator's peak memory was 400 MB in both.

`unmapped_bytes` counts each allocation of text once. Copying the answer's texts into one buffer would also have worked, but was
not tried: it takes memory for each repeat of a long text, which is why `compact` declines to do it.
